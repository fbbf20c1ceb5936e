# An interrupted export looked complete behind nginx

- **Found by:** a model's independent test.
- **Showed as:** a node was stopped during `/api/v1/export` through nginx. curl exited with 0, and the file had 153 of 200 series.
- **Cause:** nginx speaks HTTP/1.0 to its upstream by default. That version ends a body by closing the connection, which is also how the node aborted one.
- **Fix:** while a handler serves such a request, the socket has `SO_LINGER` 0. So an abort, a stop and a kill all end it with a reset, which a proxy passes on as a failure. That covers federation and remote read too.
- **Rejected:** refusing HTTP/1.0, which would break the default configuration of nginx.
- **Mistake:** the first version asserted `*net.TCPConn`, and its test had a plain listener. A node wraps its sockets, so every request of HTTP/1.0 failed. The rerun of the original case showed that; the test now wraps them too.
- **Remains:** a proxy that terminates TLS may take the `close_notify` of an abort for the end; that was not tested.
- **Test:** `TestInterruptedResponseOfHTTP10EndsWithAnError`.

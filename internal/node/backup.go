package node

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/backup/transfer"
)

func (n *Node) getBackupDirectory() string {
	return filepath.Join(n.config.DataDirectory, transfer.DirectoryName)
}

func (n *Node) startBackups() {
	n.backups = backup.Register(n.server, backup.Config{
		Coordinator: n.coordinator, Transport: n.transport, Partitions: n.partitions, Ingest: n.ingest, Rules: n.rules, Tenants: n.tenants,
		IsRestoring: func() bool { return len(n.rules.ListOperations(context.Background()).Restores) > 0 },
		Directory:   n.getBackupDirectory(), Schedule: n.config.BackupSchedule,
		Memory: n.memory, MemoryLimit: n.config.MemoryLimit, Logger: n.config.Logger, Registerer: n.registry,
	})
	// A scheduled backup makes the requests of the command. They bypass the listener, whose TLS and passwords the node cannot use.
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: n.server, ReadHeaderTimeout: time.Minute}
	httpClient := &http.Client{Transport: &http.Transport{DialContext: listener.dialPipe, DisableCompression: true, DisableKeepAlives: true}}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = server.Serve(listener) }) // It ends only at Close.
	tasks.Go(func() {
		n.backups.Run(ctx, func() api.Client {
			return api.Client{URL: "http://localhost", Token: n.config.Tokens.Admin.GetValue(), HTTP: httpClient}
		})
	})
	n.addCloser(func() error {
		cancel()
		defer tasks.Wait()
		return server.Close()
	})
}

// pipeListener accepts the connections of dialPipe.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case l.connections <- server:
		return client, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

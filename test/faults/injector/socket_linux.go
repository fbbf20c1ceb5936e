package injector

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// inodeOffset is the position of idiag_inode in a reply, after the netlink header.
const inodeOffset = unix.SizeofNlMsghdr + 68

// socketRequest is a netlink header and an inet_diag_req_v2; see sock_diag(7).
type socketRequest struct {
	Header                   unix.NlMsghdr
	Family, Protocol, _, _   uint8
	States                   uint32
	LocalPort, RemotePort    [2]byte
	LocalIP, RemoteIP        [16]byte
	_, CookieLow, CookieHigh uint32
}

// findSocketInode returns the inode of one IPv4 TCP socket. Reading /proc/net/tcp instead takes
// longer than the nodes' connect timeout on a machine with many sockets.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	request := socketRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, CookieLow: math.MaxUint32, CookieHigh: math.MaxUint32}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.RemotePort[:], uint16(remote.Port))
	copy(request.LocalIP[:], local.IP.To4())
	copy(request.RemoteIP[:], remote.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	if _, err := unix.Write(socket, message); err != nil {
		return 0, err
	}
	reply := make([]byte, 4096)
	if _, err := unix.Read(socket, reply); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket from %s to %s: errno %d", local, remote, -int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:])))
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:]), nil
}

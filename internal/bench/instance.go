package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	startTimeout = 10 * time.Minute
	stopTimeout  = 5 * time.Minute
	idleCores    = 0.15
)

// A server is idle once it uses less than idleCores over idleInterval. Tests shorten it.
var idleInterval = 2 * time.Second

// process is a child process. exited is closed once it has ended.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// instance is a running server, and the helper process that evaluates its rules, if any.
type instance struct {
	config             *Config
	server             server
	directory, address string
	log                *os.File
	commands           []string

	// mutex guards writes of main and helper, and their reads by readUsage.
	mutex        sync.Mutex
	main, helper *process
}

// usage is the resource use of an instance's running processes.
type usage struct {
	time                                      time.Time
	cpuSeconds, residentBytes, anonymousBytes float64
	// readBytes came from system calls, so it omits mapped files.
	readBytes float64
}

func (u usage) getCoresSince(start usage) float64 {
	return (u.cpuSeconds - start.cpuSeconds) / u.time.Sub(start.time).Seconds()
}

// pickAddress returns a loopback address that was free a moment ago.
func pickAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// newInstance creates the instance's directory and log. The caller must call close.
func newInstance(config *Config, s server) (i *instance, err error) {
	i = &instance{config: config, server: s}
	if config.Port != 0 {
		i.address = fmt.Sprint("127.0.0.1:", config.Port)
	} else if i.address, err = pickAddress(); err != nil {
		return nil, err
	}
	if i.log, err = os.Create(filepath.Join(config.OutputDirectory, s.name+".log")); err != nil {
		return nil, err
	}
	if i.directory, err = os.MkdirTemp(config.OutputDirectory, s.name+"-"); err != nil {
		return nil, errors.Join(err, i.log.Close())
	}
	return i, nil
}

// close kills the processes and deletes their data.
func (i *instance) close() error {
	i.stopHelper()
	i.main.stop(0)
	return errors.Join(os.RemoveAll(i.directory), i.log.Close())
}

func (i *instance) getURL() string { return "http://" + i.address }

// startProcess runs binary in the instance's directory, and stores it in target.
func (i *instance) startProcess(target **process, binary string, arguments []string) error {
	p := &process{exec.Command(binary, arguments...), make(chan struct{})}
	p.command.Dir, p.command.Stdout, p.command.Stderr = i.directory, i.log, i.log
	p.command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", i.config.Cores), fmt.Sprintf("GOMEMLIMIT=%d", i.config.MemoryGib<<30/10*9))
	if err := p.command.Start(); err != nil {
		return err
	}
	go func() {
		_ = p.command.Wait() // The exit status is in ProcessState.
		close(p.exited)
	}()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if *target == nil {
		i.commands = append(i.commands, filepath.Base(binary)+" "+strings.Join(arguments, " "))
	}
	*target = p
	return nil
}

// stop ends the process, by force after timeout. p may be nil.
func (p *process) stop(timeout time.Duration) {
	if p == nil {
		return
	}
	_ = p.command.Process.Signal(syscall.SIGTERM) // It fails only if the process has ended.
	select {
	case <-p.exited:
	case <-time.After(timeout):
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

func (i *instance) startHelper(binary string, arguments ...string) error {
	return i.startProcess(&i.helper, binary, arguments)
}

func (i *instance) stopHelper() { i.helper.stop(0) }

// start runs the server and waits until it is ready.
func (i *instance) start(ctx context.Context) error {
	arguments, err := i.server.configure(i)
	if err == nil {
		err = i.startProcess(&i.main, i.server.binary, append(arguments, i.listLongRangeFlags()...))
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for i.sendRequest(ctx, http.MethodGet, "/-/ready", nil, nil, nil) != nil {
		select {
		case <-i.main.exited:
			return i.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("wait for /-/ready: %w", ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// describeExit may be called once i.main.exited is closed.
func (i *instance) describeExit() error {
	return fmt.Errorf("the server ended with %s; see %s", i.main.command.ProcessState, i.log.Name())
}

func (i *instance) readUsage() usage {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	total := usage{time: time.Now()}
	for _, p := range []*process{i.main, i.helper} {
		if p == nil {
			continue
		}
		// A process that has ended has no entry in /proc, and adds nothing.
		entry, err := procfs.NewProc(p.command.Process.Pid)
		if err != nil {
			continue
		}
		counters, _ := entry.IO()
		status, _ := entry.NewStatus()
		total.cpuSeconds += readCPUSeconds(entry.PID)
		total.readBytes += float64(counters.RChar)
		total.residentBytes += float64(status.VmRSS)
		total.anonymousBytes += float64(status.RssAnon)
	}
	return total
}

// readCPUSeconds reads the CPU clock of a process, as clock_getcpuclockid(3) names it on Linux.
// /proc counts in ticks of 10 ms, which is more than many requests take.
func readCPUSeconds(pid int) float64 {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &elapsed) // It fails only if the process has ended.
	return time.Duration(elapsed.Nano()).Seconds()
}

// waitUntilIdle returns once background work has ended, or after timeout.
func (i *instance) waitUntilIdle(ctx context.Context, timeout time.Duration) {
	i.waitForIdleInterval(ctx, idleInterval, timeout)
}

func (i *instance) waitForIdleInterval(ctx context.Context, interval, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		start := i.readUsage()
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if i.readUsage().getCoresSince(start) < idleCores {
			return
		}
	}
}

var httpClient = &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: creationConcurrency}}

// sendRequest copies the body of a 2xx reply to output, which may be nil.
func (i *instance) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, i.getURL()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = header
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300)) // The status is the error; the text is a detail.
		return fmt.Errorf("status %d: %q", response.StatusCode, text)
	}
	if output == nil {
		output = io.Discard
	}
	_, err = io.Copy(output, response.Body)
	return err
}

// sumFileSizes takes glob patterns relative to the instance's directory.
func (i *instance) sumFileSizes(patterns ...string) (total float64) {
	directory := os.DirFS(i.directory)
	for _, pattern := range patterns {
		names, _ := fs.Glob(directory, pattern) // It fails only for a malformed pattern.
		for _, name := range names {
			if info, err := fs.Stat(directory, name); err == nil {
				total += float64(info.Size())
			}
		}
	}
	return total
}

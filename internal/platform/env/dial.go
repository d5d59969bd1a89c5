package env

import (
	"cmp"
	"context"
	"net"
	"time"
)

// dialStagger is how long one of a name's addresses is tried alone, as RFC 8305 advises.
const dialStagger = 250 * time.Millisecond

// Dial tries a name's addresses side by side. net.Dialer tries them in turn, so a machine that is off would use up the caller's patience each time.
func (tcp) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts := []string{host}
	if host != "" {
		if hosts, err = net.DefaultResolver.LookupHost(ctx, host); err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
	}
	conn, err := dialFirst(ctx, hosts, func(ctx context.Context, host string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, port))
	})
	return quiet(conn), err
}

// dialFirst returns the first connection that is made, or else the first error. It needs at least one host.
func dialFirst(ctx context.Context, hosts []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	var failure error
	for started, failed := 0, 0; failed < len(hosts); {
		var nextDue <-chan time.Time
		if started < len(hosts) {
			go func(host string) {
				conn, err := dial(ctx, host)
				select {
				case ended <- attempt{conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(hosts[started])
			started, nextDue = started+1, time.After(dialStagger)
		}
		select {
		case <-nextDue:
		case result := <-ended:
			if result.err == nil {
				return result.conn, nil
			}
			failed, failure = failed+1, cmp.Or(failure, result.err)
		}
	}
	return nil, failure
}

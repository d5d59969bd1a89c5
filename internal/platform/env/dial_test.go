package env

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeadAddressDelaysTheNextOnlyAMoment(t *testing.T) {
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		hosts []string
		took  time.Duration
		err   error
	}{
		"sound first":   {[]string{"sound", "off"}, 0, nil},
		"two are off":   {[]string{"off", "off", "sound"}, 2 * dialStagger, nil},
		"one refuses":   {[]string{"refuses", "sound"}, 0, nil},
		"slow and off":  {[]string{"slow", "off"}, time.Second, nil},
		"none is sound": {[]string{"refuses", "off"}, 3 * time.Second, refused},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			began := time.Now()
			conn, err := dialFirst(ctx, c.hosts, func(ctx context.Context, host string) (net.Conn, error) {
				switch host {
				case "refuses":
					return nil, refused
				case "off":
					<-ctx.Done()
					return nil, ctx.Err()
				case "slow":
					time.Sleep(time.Second)
				}
				conn, _ := net.Pipe()
				return conn, nil
			})
			require.Equal(t, []any{c.err, c.err == nil, c.took}, []any{err, conn != nil, time.Since(began)}, name)
		})
	}
}

func TestAConnectionThatComesSecondIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, far := net.Pipe()
		prompt, _ := net.Pipe()
		conn, err := dialFirst(t.Context(), []string{"late", "prompt"}, func(_ context.Context, host string) (net.Conn, error) {
			if host == "prompt" {
				return prompt, nil
			}
			time.Sleep(time.Second)
			return late, nil
		})
		require.NoError(t, err)
		require.Same(t, prompt, conn)
		_, err = far.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

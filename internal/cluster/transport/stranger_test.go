package transport_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const notAPeer = "does not answer as a peer"

func TestAnAddressThatIsNoPeerPortIsNamed(t *testing.T) {
	for name, answer := range map[string]func(net.Conn){
		"waits for more": func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) },
		"hangs up":       func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) },
		"answers in HTTP": func(conn net.Conn) {
			_, _ = io.WriteString(conn, "HTTP/1.1 400 Bad Request\r\n\r\n")
			_, _ = io.Copy(io.Discard, conn)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, []string{"a"}, func(s *site) {
				api := listen(s.t, env.Env{Net: s.Boot("a")}, "a:7")
				defer api.Close()
				go func() {
					for conn, err := api.Accept(); err == nil; conn, err = api.Accept() {
						go func() {
							defer conn.Close()
							answer(conn)
						}()
					}
				}()
				worker := s.start("w")
				sleep(5 * time.Second)
				log := worker.logged()
				require.NoError(s.t, worker.Close())
				sleep(time.Second)
				require.Contains(s.t, log, notAPeer+`" peer=a address=a:7 hint="is it the API's address`)
				require.Equal(s.t, 1, strings.Count(log, notAPeer))
				require.Contains(s.t, log, "a peer has not been heard yet")
				require.NotContains(s.t, log, "fell silent")
			})
		})
	}
}

func TestAPeerThatWasHeardFallsSilent(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		s.PowerOff("b")
		sleep(5 * time.Second)
		require.Contains(s.t, n[0].logged(), `"a peer fell silent" peer=b`)
		require.NotContains(s.t, n[0].logged(), notAPeer)
	})
}

package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A site that is far behind answers every attempt after the client has made the next.
func TestALateAnswerEndsItsRequest(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog = 13 * time.Second
		cl := c.connect(addresses)
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			receipt := c.site.Run(req)
			time.AfterFunc(backlog, func() { done(receipt) })
		})
		_, err := cl.Send(c.within(backlog+time.Second), request())
		require.NoError(c, err)
		require.Equal(c, 1, c.site.Length(tractor))
		time.Sleep(backlog) // The other attempts' answers must not end it again.
	})
}

package gateway

import (
	"context"
	"net/http"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/console"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// secureOnBoard is secure for a tractor, whose callers on loopback may do without TLS.
func (c *conn) secureOnBoard(ctx context.Context, start string) (string, error) {
	if start[0] != pki.FirstByte {
		c.exposed = !apiwire.IsLoopback(c.raw.RemoteAddr().String())
		return start, nil
	}
	secured, err := c.owner.onBoard.Admit(ctx, c.Conn)
	if err != nil {
		return "", err
	}
	c.Conn = secured
	return c.peek()
}

// allowOnBoard decides a tractor's call that is no probe, by its Authorization headers. A server allows each.
func (c *conn) allowOnBoard(authorization []string) *tesselv1.Refusal {
	if c.owner.onBoard == nil {
		return nil
	}
	if c.exposed {
		return refusal.New(refusal.Unauthenticated, "beyond loopback this tractor takes calls only over TLS; its certificate is the file %s in its data folder", pki.APICertificateFile)
	}
	if err := c.owner.onBoard.Check(strings.Join(authorization, ",")); err != nil {
		return refusal.New(refusal.Unauthenticated, "%v", err)
	}
	return nil
}

// asksForToken reports whether a request is for a tractor's console itself, which holds no data, and asks its user for the token.
func (c *conn) asksForToken(r *http.Request) bool {
	file, ofConsole := strings.CutPrefix(r.URL.Path, "/console/")
	page := r.URL.Path == "/" || ofConsole && console.Has(file)
	return c.owner.onBoard != nil && !c.exposed && r.Method == http.MethodGet && page
}

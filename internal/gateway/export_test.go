package gateway

// What the tests outside the package hold the gateway to.
const (
	MaxConnections = maxConnections
	MaxCalls       = maxCalls
	MaxHeldBytes   = maxHeldBytes
)

var Access = access

// Held is how many bytes slow callers make the gateway hold.
func (g *Gateway) Held() int {
	g.splitter.mu.Lock()
	defer g.splitter.mu.Unlock()
	return g.splitter.held
}

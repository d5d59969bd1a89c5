package gateway

// What the tests outside the package hold the gateway to.
const (
	FreezeTick       = freezeTick
	MaxConnections   = maxConnections
	SpareConnections = spareConnections
	MaxCalls         = maxCalls
	MaxHeldBytes     = maxHeldBytes
)

var Access = access

// Held is how many bytes slow callers make the gateway hold.
func (g *Gateway) Held() int {
	g.splitter.mu.Lock()
	defer g.splitter.mu.Unlock()
	return g.splitter.held
}

// TakeAllCalls stands for as many followers as the gateway takes, until FreeAllCalls.
func (g *Gateway) TakeAllCalls() { g.addCalls(maxCalls) }
func (g *Gateway) FreeAllCalls() { g.addCalls(-maxCalls) }

func (g *Gateway) addCalls(n int) {
	g.calls.mu.Lock()
	defer g.calls.mu.Unlock()
	g.calls.add(new(conn), false, n)
}

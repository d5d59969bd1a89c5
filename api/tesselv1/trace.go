package tesselv1

// These make a Trace a carrier for OpenTelemetry's propagators, without importing those.

// The names of a trace's two parts, as headers.
const (
	TraceparentHeader = "traceparent"
	TracestateHeader  = "tracestate"
)

// Get returns a part by its name. x may be nil.
func (x *Trace) Get(name string) string {
	switch name {
	case TraceparentHeader:
		return x.GetTraceparent()
	case TracestateHeader:
		return x.GetTracestate()
	}
	return ""
}

// Set sets a part, and ignores any other name, such as baggage.
func (x *Trace) Set(name, value string) {
	switch name {
	case TraceparentHeader:
		x.Traceparent = value
	case TracestateHeader:
		x.Tracestate = value
	}
}

// Keys lists the names.
func (*Trace) Keys() []string { return []string{TraceparentHeader, TracestateHeader} }

package kind

// InexactError is how Snapshot fails for a state that can be shown to readers, but would not come back as it is.
type InexactError struct {
	Version uint32
	Shown   []byte
	Why     error
}

func (e *InexactError) Error() string { return e.Why.Error() }

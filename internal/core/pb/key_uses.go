package pb

// AcceptedPlace is the KeyUse.Place under which a site notes another as the home of a place.
// Each number then rises in one site alone, so that no two sites' clocks are compared.
func AcceptedPlace(place uint64) uint64 { return ^place }

// IsUseOf reports whether a KeyUse.Place is about the keys of an action or system, whichever site noted it.
func IsUseOf(noted, place uint64) bool { return noted == place || noted == AcceptedPlace(place) }

// ImportMark is the KeyUse.Imported of an import that is made after these abandonments. A lower one no longer counts.
// It rises with each new beginning, and with each abandonment, whose survivors may have heard of an import and lack its keys.
func (a *Abandonments) ImportMark(begun int64) int64 { return begun + int64(len(a.GetUnixMs())) }

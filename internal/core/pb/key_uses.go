package pb

import (
	"fmt"
	"strings"
)

// OwnUser is the KeyUse.Site under which a site notes its own use. A restore or an abandonment may lose the numbers
// that other sites have heard, so after each the site counts under a new name, of which nothing is imported yet.
func OwnUser(site string, id uint64, a *Abandonments) string {
	return fmt.Sprintf("%s/%x", site, id^uint64(a.Last()))
}

// SiteOfUser is the name of the site in a KeyUse.Site.
func SiteOfUser(user string) string {
	site, _, _ := strings.Cut(user, "/")
	return site
}

// AcceptedPlace is the KeyUse.Place under which a site notes another as the home of a place.
// Each number then rises in one site alone, so that no two sites' clocks are compared.
func AcceptedPlace(place uint64) uint64 { return ^place }

// IsUseOf reports whether a KeyUse.Place is about the keys of an action or system, whichever site noted it.
func IsUseOf(noted, place uint64) bool { return noted == place || noted == AcceptedPlace(place) }

// ImportMark is the KeyUse.Imported of an import that is made after these abandonments. A lower one no longer counts.
// It rises with each new beginning, and with each abandonment, whose survivors may have heard of an import and lack its keys.
func (a *Abandonments) ImportMark(begun int64) int64 { return begun + int64(len(a.GetUnixMs())) }

package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// namedHosts is how many hosts of one class and one program are named.
const namedHosts = 8

// Code shows who runs what. Of each kind it shows the events and actions in which the programs differ, or that are past version 1.
func Code(status *tesselv1.SiteStatus) string {
	var lines []string
	for _, use := range status.Code {
		lines = append(lines, program(use.Code))
		for _, line := range hostsByClass(use) {
			lines = append(lines, "  "+line)
		}
		for _, code := range use.Code.GetKinds() {
			lines = append(lines, "  kind "+Text(code.Name))
			for _, form := range everyForm(status, code.Name) {
				if line := useOf(form, code); line != "" {
					lines = append(lines, "    "+Text(form.Title())+": "+line)
				}
			}
		}
	}
	for _, tractor := range status.Tractors {
		if tractor.CannotRead != "" {
			lines = append(lines, fmt.Sprintf("%s cannot run %s: %s", Text(tractor.Name), Text(tractor.Subject), Text(tractor.CannotRead)))
		}
	}
	return strings.Join(lines, "\n")
}

func hostsByClass(use *tesselv1.CodeInUse) (lines []string) {
	workers := slices.DeleteFunc(slices.Clone(use.Workers), func(name string) bool { return slices.Contains(use.Guests, name) })
	for i, hosts := range [][]string{use.Servers, workers, use.Guests, use.Tractors} {
		if len(hosts) > 0 {
			lines = append(lines, fmt.Sprintf("%s (%d): %s", [...]string{"servers", "workers", "guests", "tractors"}[i], len(hosts), someOf(hosts)))
		}
	}
	return lines
}

func program(code *tesselv1.Code) string {
	switch {
	case code.GetVersion() == 0:
		return "not heard since the servers started"
	case code.Build == "":
		return fmt.Sprintf("Tessel version %d, which has not said what it reads", code.Version)
	}
	return fmt.Sprintf("build %s, Tessel version %d", Text(code.Build), code.Version)
}

func someOf(hosts []string) string {
	names := Text(strings.Join(hosts[:min(len(hosts), namedHosts)], ", "))
	if len(hosts) > namedHosts {
		return fmt.Sprintf("%s and %d more", names, len(hosts)-namedHosts)
	}
	return names
}

// everyForm lists the newest version of each event and action that some program reads, if it is past version 1 or some program lacks it.
func everyForm(status *tesselv1.SiteStatus, kindName string) (notable kind.Forms) {
	var all kind.Forms
	for _, use := range status.Code {
		for _, form := range use.Code.Kind(kindName).GetReads() {
			all.Add(form.Action, form.Name, form.Version)
		}
	}
	for _, form := range all {
		lacked := ""
		for _, use := range status.Code {
			lacked = cmp.Or(lacked, kind.CannotRead(use.Code.Kind(kindName), kind.Forms{form}))
		}
		if form.Version > 1 || lacked != "" {
			notable = append(notable, form)
		}
	}
	return notable
}

func useOf(form *tesselv1.Form, code *tesselv1.KindCode) string {
	reads, writes := kind.Forms(code.Reads).Version(form.Action, form.Name), kind.Forms(code.Writes).Version(form.Action, form.Name)
	switch {
	case code.ReadsAll:
		return ""
	case reads == 0:
		return "not known"
	case writes == 0:
		return fmt.Sprintf("reads up to %d, as an alias", reads)
	}
	return fmt.Sprintf("writes %d, reads up to %d", writes, reads)
}

package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Site shows a site's problems and its hosts.
func Site(status *tesselv1.SiteStatus) string {
	var s sheet
	moving := 0
	for _, shard := range status.Shards {
		if shard.Moving {
			moving++
		}
	}
	s.add("site", fmt.Sprintf("%s, with %d shards, %d of them moving", Text(status.Site), len(status.Shards), moving))
	if len(status.Problems)+len(status.Warnings) == 0 {
		s.add("health", "all is well")
	}
	s.add("problems", list(status.Problems, 0, Text)...)
	s.add("warnings", list(status.Warnings, 0, Text)...)
	var aside []string
	for _, h := range status.Hosts {
		for _, folder := range h.SetAside {
			aside = append(aside, Text(h.Name+": "+folder))
		}
	}
	s.add("set aside", aside...)
	s.add("rooms", list(status.Rooms, 0, room)...)
	s.archive(status.Archive)
	s.add("tractors", fleet(status.Tractors))
	hostTable(&s, status.Hosts)
	return s.text()
}

func hostTable(s *sheet, hosts []*tesselv1.HostStatus) {
	table := tabwriter.NewWriter(s, 0, 0, 2, ' ', 0)
	place := "RACK"
	if slices.ContainsFunc(hosts, func(h *tesselv1.HostStatus) bool { return h.Room != "" }) {
		place = "ROOM/RACK"
	}
	fmt.Fprintf(table, "  HOST\tSTATE\t%s\tREPLICAS\tLEADS\tAPI\n", place)
	for _, h := range hosts {
		if h.State != tesselv1.ServerState_REMOVED || h.Heard {
			fmt.Fprintf(table, "  %s\t%s\t%s\t%d\t%d\t%s\n", Text(h.Name), standing(h), Text(placeOf(h)), h.Replicas, h.Leads, Text(cmp.Or(h.ApiAddress, "-")))
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
}

func placeOf(h *tesselv1.HostStatus) string {
	if h.Room != "" && h.Rack != "" {
		return h.Room + "/" + h.Rack
	}
	return cmp.Or(h.Room, h.Rack, "-")
}

// Progress shows how a server's drain or removal stands.
func Progress(h *tesselv1.HostStatus) string {
	return fmt.Sprintf("%s: %s; %d subjects handed over, leads %d shards, has %d replicas", Text(h.Name), standing(h), h.HandedOver, h.Leads, h.Replicas)
}

func standing(h *tesselv1.HostStatus) string {
	words := []string{word(h.State)}
	if h.Class != tesselv1.HostClass_SERVER {
		words = []string{word(h.Class)}
	} else if h.State == 0 {
		words = []string{"joining"}
	}
	switch {
	case !h.Heard:
		words = append(words, "silent")
	case h.SafeToStop:
		words = append(words, "safe to stop")
	case h.Drained:
		words = append(words, "no subjects left")
	}
	return strings.Join(words, ", ")
}

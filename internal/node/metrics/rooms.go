package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// rooms has series with no room on a site that has none, so that a graph can tell that from no data.
func rooms(out sink, status *tesselv1.SiteStatus) {
	all := status.Rooms
	if len(all) == 0 {
		all = []*tesselv1.RoomStatus{{}}
	}
	desc := prometheus.NewDesc("tessel_shards_needing_room", "Shards that would stop saving, or could lose saved steps, without a server room.", []string{"room", "harm"}, nil)
	for _, room := range all {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(len(room.WouldStop)), room.Name, "stop")
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(len(room.WouldLose)), room.Name, "lose")
	}
}

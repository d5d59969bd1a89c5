package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// These put one load through every interface: fresh JSON reports of about 800 bytes, from vehicles of which a few are busy.

const (
	fleetSize = 5000
	// timerPause makes the callers set about 10,000 timers a second. A burst of them is fired slowly on purpose.
	timerPause = 200 * time.Millisecond
)

// report is shaped like a state message of VDA 5050.
type report struct {
	HeaderID     int       `json:"headerId"`
	Timestamp    time.Time `json:"timestamp"`
	SerialNumber string    `json:"serialNumber"`
	OrderID      string    `json:"orderId"`
	Driving      bool      `json:"driving"`
	Battery      float64   `json:"batteryCharge"`
	Position     position  `json:"agvPosition"`
	Nodes        []node    `json:"nodeStates"`
	Information  string    `json:"information"`
}

type position struct {
	X     float64 `json:"x"`
	Y     float64 `json:"y"`
	Theta float64 `json:"theta"`
	MapID string  `json:"mapId"`
}

type node struct {
	NodeID   string   `json:"nodeId"`
	Sequence int      `json:"sequenceId"`
	Released bool     `json:"released"`
	Position position `json:"nodePosition"`
}

type vehicle struct {
	Reports int
	Last    report
}

type forward struct {
	To     string
	Report report
}

var (
	vehicles = tessel.Define[vehicle]("vehicle")
	reported = tessel.Event(vehicles, "reported", func(v *vehicle, r report) { v.Reports, v.Last = v.Reports+1, r })
	file     = tessel.Command(vehicles, "file", func(d *tessel.Decision, _ vehicle, r report) error {
		reported.Record(d, r)
		return nil
	})
	pass = tessel.Command(vehicles, "pass", func(d *tessel.Decision, _ vehicle, f forward) error {
		file.Tell(d, f.To, f.Report)
		return nil
	})
	fileSoon = tessel.Command(vehicles, "file-soon", func(d *tessel.Decision, _ vehicle, r report) error {
		file.Schedule(d, fmt.Sprint(r.HeaderID), d.Now().Add(10*time.Millisecond), r)
		return nil
	})
	countReports = tessel.CommandWithReply(vehicles, "count", func(_ *tessel.Decision, v vehicle, _ tessel.None) (int, error) { return v.Reports, nil })
)

func newReport(n int) report {
	place := func() position {
		return position{math.Round(rand.Float64()*9e5) / 1e3, math.Round(rand.Float64()*4e5) / 1e3, rand.Float64(), "Terminal Süd"}
	}
	r := report{
		HeaderID: n, Timestamp: time.Now().UTC(), SerialNumber: fmt.Sprint("YT-", rand.N(fleetSize)), OrderID: fmt.Sprintf("%016x", rand.Uint64()),
		Driving: n%5 > 0, Battery: math.Round(rand.Float64()*1e3) / 10, Position: place(), Information: `lane "B" is clear`,
	}
	for i := range 1 + rand.N(7) {
		r.Nodes = append(r.Nodes, node{fmt.Sprint("n-", rand.N(9000)), 2 * i, i < 3, place()})
	}
	return r
}

// someVehicle gives the busiest about 1% of the load.
func someVehicle(kind string) string {
	return fmt.Sprint(devcluster.Site, "/", kind, "/", int(fleetSize*math.Pow(rand.Float64(), 1.85)))
}

func logReport(n int) []byte {
	data, _ := json.Marshal(newReport(n))
	return fmt.Appendf(nil, `{"events":[{"type":"reported","data":%s}]}`, data)
}

// reports counts those that the vehicles have filed.
func (s *site) reports() int {
	var total atomic.Int64
	s.spread(fleetSize, 512, func(n int) error {
		count, _, err := countReports.Send(s.t.Context(), s.client, vehicles.Subject(devcluster.Site, fmt.Sprint(n)), tessel.None{})
		total.Add(int64(count))
		return err
	})
	return int(total.Load())
}

func BenchmarkVehicles(b *testing.B) {
	typed := func(send func(s *site, n int) error) func(*testing.B, *site) {
		return func(b *testing.B, s *site) {
			require.Zero(b, s.reports())
			before := s.serverCPU()
			s.measure(b, 2048, func(n int) error { return send(s, n) })
			// Messages and timers are still on their way.
			b.StartTimer()
			await(b, "each report is filed once", func() bool { return s.reports() == b.N })
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
			b.ReportMetric((s.serverCPU()-before).Seconds()*1e6/float64(b.N), "server-µs/op")
		}
	}
	filed := typed(func(s *site, n int) error {
		_, _, err := file.Send(s.t.Context(), s.client, someVehicle("vehicle"), newReport(n))
		return err
	})
	for _, way := range []struct {
		name string
		run  func(*testing.B, *site)
	}{
		{"stream", func(b *testing.B, s *site) {
			s.measure(b, 2048, func(n int) error { return s.sendOne(appendRequest(someVehicle("log"), string(logReport(n)))) })
		}},
		{"unary", reportByUnaryCalls},
		{"http", reportByHTTP},
		{"http-read", readReportsByHTTP},
		{"typed", filed},
		{"worker", filed},
		{"messages", typed(func(s *site, n int) error {
			_, _, err := pass.Send(s.t.Context(), s.client, someVehicle("vehicle"), forward{someVehicle("vehicle"), newReport(n)})
			return err
		})},
		{"timers", typed(func(s *site, n int) error {
			time.Sleep(timerPause)
			_, _, err := fileSoon.Send(s.t.Context(), s.client, someVehicle("vehicle"), newReport(n))
			return err
		})},
		{"uploads", uploadReports},
	} {
		b.Run(way.name, func(b *testing.B) {
			if *withTLS && (way.name == "worker" || way.name == "uploads") {
				b.Skip("a local cluster has credentials for its servers alone")
			}
			if b.N == 1 {
				return // The first call only sizes the run.
			}
			if way.name != "worker" {
				b.Setenv(serversHostPads, "yes")
			}
			s := startSite(b)
			if way.name == "worker" {
				s.others = append(s.others, s.startWorker("w1"), s.startWorker("w2"))
			}
			s.fill(fleetSize, fleetSize)
			way.run(b, s)
		})
	}
}

func (s *site) keys() *pki.Keys {
	keys, err := pki.Load(env.Real(), pki.Files{Credential: s.Credential})
	require.NoError(s.t, err)
	return keys
}

// stockClients has a plain gRPC client for each server.
func (s *site) stockClients() (servers []tesselv1.SubjectsClient) {
	for _, address := range s.Addresses() {
		conn, err := apiwire.Dial(env.Real().Net, s.keys(), address)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = conn.Close() })
		servers = append(servers, tesselv1.NewSubjectsClient(conn))
	}
	return servers
}

// web speaks TLS to a site that has it, whatever a URL says.
func (s *site) web(callers int) *http.Client {
	dial := s.keys().Dialer(env.Real().Net)
	web := &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: callers,
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}}
	s.t.Cleanup(web.CloseIdleConnections)
	return web
}

func reportByUnaryCalls(b *testing.B, s *site) {
	servers := s.stockClients()
	s.measure(b, 512, func(n int) error {
		_, err := servers[n%len(servers)].Send(b.Context(), appendRequest(someVehicle("log"), string(logReport(n))))
		return err
	})
}

func reportByHTTP(b *testing.B, s *site) {
	web := s.web(512)
	s.measure(b, 512, func(n int) error {
		url := "http://" + s.Servers[n%len(s.Servers)].API + "/v1/subjects/" + someVehicle("log")
		return callHTTP(b.Context(), web, http.MethodPost, url, fmt.Appendf(nil, `{"command":"append","data":%s}`, logReport(n)))
	})
}

// readReportsByHTTP counts entries, which it reads in pages of 100.
func readReportsByHTTP(b *testing.B, s *site) {
	const journals, page = 200, 100
	s.spread(journals*page, 512, func(n int) error { return s.sendOne(appendRequest(subjectNumber(n%journals), string(logReport(n)))) })
	web := s.web(16)
	s.measure(b, 16, func(n int) error {
		if n%page > 0 {
			return nil
		}
		url := fmt.Sprint("http://", s.Servers[n%len(s.Servers)].API, "/v1/journal/", subjectNumber(rand.N(journals)), "?after=1")
		return callHTTP(b.Context(), web, http.MethodGet, url, nil)
	})
}

// uploadReports times the sync of what some tractors recorded offline, from the first step that arrives.
func uploadReports(b *testing.B, s *site) {
	const count = 8
	var tractors []*devcluster.Tractor
	var onBoard []*client.Client
	for i := range count {
		tractor, err := s.AddTractor(fmt.Sprint("t", i), 0, nil)
		require.NoError(b, err)
		require.NoError(b, tractor.AwaitHolding(b.Context()))
		c, err := tractor.Dial()
		require.NoError(b, err)
		defer c.Close()
		tractor.SetWiFi(false)
		tractors, onBoard = append(tractors, tractor), append(onBoard, c)
	}
	s.spread(b.N, 1024, func(n int) error {
		_, err := onBoard[n%count].Send(b.Context(), appendRequest(tractors[n%count].Subject, string(logReport(n))))
		return err
	})
	saved := func() (steps int) {
		for _, tractor := range tractors {
			steps += int(s.describe(tractor.Subject).Position)
		}
		return steps
	}
	first, before := saved(), s.serverCPU()
	for _, tractor := range tractors {
		tractor.SetWiFi(true)
	}
	await(b, "the sync begins", func() bool { return saved() > first })
	b.ResetTimer()
	await(b, "the tractors have synced", func() bool { return saved() >= first+b.N })
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric((s.serverCPU()-before).Seconds()*1e6/float64(b.N), "server-µs/op")
}

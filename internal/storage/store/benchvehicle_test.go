//go:build linux

package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// vehicle drives between random points of a yard, and reports its state about once a second, as VDA 5050 2.0 has it.
type vehicle struct {
	serial, header, order, node int
	at                          time.Time
	x, y, theta, speed          float64
	charge, sinceNode           float64
	// route has the nodes ahead.
	route [][2]float64
}

func (v *vehicle) drive(random *rand.Rand) {
	if v.header == 0 {
		v.serial, v.x, v.y, v.charge = random.IntN(1e6), 900*random.Float64(), 500*random.Float64(), 40+60*random.Float64()
		v.at = time.Date(2027, 1, 6, 8, 0, random.IntN(60), 0, time.UTC)
	}
	if len(v.route) == 0 {
		v.order = random.IntN(1e8)
	}
	for last := [2]float64{v.x, v.y}; len(v.route) == 0 || len(v.route) < 2 && random.IntN(5) > 0; v.route = append(v.route, last) {
		last = [2]float64{last[0] + 120*random.Float64() - 60, last[1] + 120*random.Float64() - 60}
	}
	v.header, v.at = v.header+1, v.at.Add(time.Duration(950+random.IntN(100))*time.Millisecond)
	dx, dy := v.route[0][0]-v.x, v.route[0][1]-v.y
	v.theta, v.speed = math.Atan2(dy, dx)+random.NormFloat64()/50, min(max(v.speed+random.NormFloat64()/2+0.1, 0.5), 6)
	v.x, v.y, v.sinceNode = v.x+v.speed*math.Cos(v.theta), v.y+v.speed*math.Sin(v.theta), v.sinceNode+v.speed
	if v.charge -= v.speed / 2000; math.Hypot(dx, dy) < v.speed {
		v.route, v.node, v.sinceNode = v.route[1:], v.node+1, 0
	}
}

func nodeName(at [2]float64) string {
	return fmt.Sprintf("N%03.0f-%03.0f", math.Abs(at[0]), math.Abs(at[1]))
}

func (v *vehicle) state(dst []byte, random *rand.Rand) []byte {
	v.drive(random)
	dst = fmt.Appendf(dst, `{"headerId":%d,"timestamp":%q,"version":"2.0.0","manufacturer":"YardMotive","serialNumber":"YT-%06d","orderId":"order-%08d",`+
		`"orderUpdateId":%d,"lastNodeId":"N%d","lastNodeSequenceId":%d,"driving":true,"paused":false,"distanceSinceLastNode":%.3f,"operatingMode":"AUTOMATIC","nodeStates":[`,
		v.header, v.at.Format("2006-01-02T15:04:05.000Z"), v.serial, v.order, v.node%7, v.node, 2*v.node, v.sinceNode)
	for i, at := range v.route {
		dst = fmt.Appendf(dst, `%s{"nodeId":%q,"sequenceId":%d,"released":true}`, ","[:min(i, 1)], nodeName(at), 2*(v.node+i+1))
	}
	dst = append(dst, `],"edgeStates":[`...)
	for i, at := range v.route {
		dst = fmt.Appendf(dst, `%s{"edgeId":"to-%s","sequenceId":%d,"released":true}`, ","[:min(i, 1)], nodeName(at), 2*(v.node+i)+1)
	}
	return fmt.Appendf(dst, `],"agvPosition":{"x":%.4f,"y":%.4f,"theta":%.5f,"mapId":"terminal-3","positionInitialized":true,"localizationScore":%.3f},`+
		`"velocity":{"vx":%.4f,"vy":%.4f,"omega":%.4f},"loads":[{"loadId":"MSKU%07d","loadType":"40HC","weight":%d}],`+
		`"actionStates":[{"actionId":"drop-%08d","actionType":"drop","actionStatus":"WAITING"}],`+
		`"batteryState":{"batteryCharge":%.2f,"batteryVoltage":%.2f,"charging":false,"reach":%d},"errors":[],"safetyState":{"eStop":"NONE","fieldViolation":false}}`,
		v.x, v.y, v.theta, 0.9+random.Float64()/10, v.speed, random.NormFloat64()/30, random.NormFloat64()/20, v.order%1e7, 4000+v.order%26000,
		v.order, v.charge, 600+v.charge+random.NormFloat64(), int(v.charge*2000))
}

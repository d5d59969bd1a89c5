// Package cost counts what each sort of work costs a site, and fails when a count passes its budget in budgets.txt.
//
// The site runs in memory and on fake time, so the counts do not depend on the machine. After a change that
// lowers a cost, or that must raise one, `go test ./test/cost -update` rewrites the budgets.
package cost

// Package test runs the gateway as a process, between a real site and Mosquitto. Its tests have the tag "long", and .ci/vda5050 runs them.
package test

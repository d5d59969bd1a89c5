package config

import (
	"fmt"
	"regexp"
)

var variableName = regexp.MustCompile(`^[\w.-]+\*?$|^\*$`)

// checkAppEnv leaves the entry out of its error, since it may be a secret's value.
func checkAppEnv(names []string) error {
	for i, name := range names {
		if !variableName.MatchString(name) {
			return fmt.Errorf("entry %d of app_env must be a variable's name alone, or the start of one and a *", i+1)
		}
	}
	return nil
}

package backup

// Folders lists those in which a catalog keeps its backups, whole or not.
func (c Catalog) Folders() []string { return []string{c.folder("points"), c.folder("parts")} }

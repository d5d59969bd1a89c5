package version

// Waiting lists the fixes and features that a site of a format gains only when its upgrade to Current is finished.
// `tessel upgrade status` shows each as it is written here.
func Waiting(format uint32) []string {
	if format >= Current {
		return nil
	}
	return gainsOf7
}

var gainsOf7 = []string{
	// Outside systems and calls.
	"A release that names no system ends no doubt elsewhere, and a lookup heeds its key's system. Until then either can be checked at another.",
	"A deduplicated action's repeats end within the time for which its system remembers keys. Until then they go on.",

	// Rulings and tractors.
	"What a tractor records after a reboot with no link is dated at its first link. Until then late work may go unflagged, and a `WORKING` counts from when it stopped.",
	"A rejected hand-back counts only for its own release, even after damage to the spool and a takeover.",
	"A ruling that is overtaken is in the journal. Until then it shows only as a contradiction, and only if it disagrees.",

	// Jobs.
	"Labels and due times, the ruling `not-started`, `message discard`, kinds that drop late messages, and refusals that show on their senders.",

	// Snapshots.
	"A snapshot names its build, and hosts tell each other of a changed `apply`. Until then each checks every snapshot that it loads, and `subject replay` is refused.",

	// Replicas.
	"A small batch of the log takes one flush, and a large entry is compressed. Until then each takes two, and none is.",
	"A second replica confirms each grant of a key, and each answer that nothing was found.",
	"A step that was saved while two servers were away outlasts a power cut and two old disks. Until then five servers come back from a power cut without one.",
	"A replica that missed the verdict on its dispute takes a copy, though the others have restarted since.",
	"Data folders that are put back from copies of their files cannot pass for a power cut, and a site that is behind its continuous backup, or what another site has seen, halts.",

	// Recovery.
	"A cancel in the unsaved steps that an abandonment keeps is put in doubt.",
	"Files of keys that have no copy left can be written off, and the record of a loss keeps who closed it.",
	"After an abandonment, a shard asks for the date of a request that was on its way. Until then only a server that takes one in does.",

	// Backups.
}

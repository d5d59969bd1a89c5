# Prometheus rules. The annotation "runbook" names the section of the manual that says what to do.
# Give the scrape targets of Tessel's servers, workers and tractors, and no others, a label "site". alerts_test.yml tests these rules.
groups:
  - name: tessel
    rules:
      - alert: TesselSiteDown
        expr: count by (site) (up{site!=""}) unless count by (site) (tessel_shards_led)
        for: 1m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#nothing-answers", summary: "No server of {{ $labels.site }} answers Prometheus"}
      - alert: TesselNotScraped
        expr: absent(tessel_shards_led)
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#nothing-answers", summary: "Prometheus has no figures from any Tessel server"}
      # Its targets have left Prometheus's list, as pods do. It ends by itself after a day, for a site that was shut down.
      - alert: TesselSiteGone
        expr: count by (site) (last_over_time(tessel_shards_led{site!=""}[1d])) unless count by (site) (up{site!=""})
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#nothing-answers", summary: "Prometheus no longer scrapes {{ $labels.site }}"}
      - alert: TesselSiteUnknown
        expr: min by (site) (tessel_site_unknown) > 0
        for: 1m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#nothing-answers", summary: "No running server of {{ $labels.site }} has the site's map"}
      - alert: TesselShardDown
        expr: min by (site) (tessel_shards_leaderless) > 0
        for: 15s
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#subjects-cannot-save", summary: "Some subjects of {{ $labels.site }} cannot save"}
      - alert: TesselShardDegraded
        expr: min by (site) (tessel_shards_degraded) > 0
        for: 10m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-server-is-down-or-behind", summary: "Some shards of {{ $labels.site }} have fewer than three copies"}
      - alert: TesselRoomNeeded
        expr: min by (site, room, harm) (tessel_shards_needing_room) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-server-room-is-down", summary: "Some shards of {{ $labels.site }} would not survive the room {{ $labels.room }}"}
      - alert: TesselClaimsWait
        expr: sum by (site) (increase(tessel_claims_put_off_total[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#used-keys-cannot-be-read", summary: "Commitments of {{ $labels.site }} wait for sealed keys that cannot be read"}
      - alert: TesselHistoryMissing
        expr: max by (site) (tessel_history_missing_bytes) > 0 and max by (site) (delta(tessel_history_missing_bytes[10m])) >= 0
        for: 20m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-server-is-down-or-behind", summary: "Some history of {{ $labels.site }} has fewer than three copies, and is not being repaired"}
      - alert: TesselServerSilent
        expr: min by (site) (tessel_servers_silent) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-server-is-down-or-behind", summary: "A server of {{ $labels.site }} is silent"}
      # Whatever else the status lists, so that nothing waits with no alert.
      - alert: TesselProblemStays
        expr: min by (site) (tessel_site_problems) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#other-lines-in-the-status", summary: "The status of {{ $labels.site }} has listed a problem for 30 minutes"}
      - alert: TesselWarningStays
        expr: max by (site) (tessel_site_warnings) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#other-lines-in-the-status", summary: "The status of {{ $labels.site }} has listed a warning for an hour"}
      - alert: TesselClockWrong
        expr: abs(tessel_clock_skew_seconds) >= 2
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-clock-is-wrong", summary: "The clock of {{ $labels.instance }} is far from its site's"}
      - alert: TesselCredentialExpiring
        expr: min by (site) (tessel_credential_expiry_seconds) < 30 * 86400
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-credential-is-expiring", summary: "A credential in {{ $labels.site }} ends within 30 days"}
      - alert: TesselCredentialAboutToExpire
        expr: min by (site) (tessel_credential_expiry_seconds) < 3 * 86400
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-credential-is-expiring", summary: "A credential in {{ $labels.site }} ends within 3 days"}
      - alert: TesselDiskTrouble
        expr: tessel_disk_trouble > 0
        for: 1m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-disk-is-full-stalled-or-damaged", summary: "The disk of {{ $labels.instance }} is stalled, full or damaged"}
      - alert: TesselServerSlow
        expr: max_over_time(tessel_server_slow[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#saves-are-slow", summary: "{{ $labels.instance }} is much slower than its peers, and has given up its work"}
      - alert: TesselInDoubt
        expr: sum by (site) (tessel_commitments_in_doubt) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-commitment-is-in-doubt", summary: "Commitments in {{ $labels.site }} need a ruling"}
      - alert: TesselContradicted
        expr: max by (site) (tessel_commitments_contradicted) > 0
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-settlement-is-contradicted", summary: "An outside system contradicts a settlement in {{ $labels.site }}"}
      - alert: TesselTargetFailing
        expr: max by (site, kind, action) (tessel_breaker_open) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: "Calls of {{ $labels.kind }}/{{ $labels.action }} fail in {{ $labels.site }}, and are held back"}
      - alert: TesselCommitmentFailing
        expr: max by (site, kind, action, trouble) (tessel_action_trouble{trouble=~"calls_fail|checks_fail", host!=""}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: "Some commitments of {{ $labels.kind }}/{{ $labels.action }} keep failing in {{ $labels.site }}"}
      - alert: TesselTargetCancelling
        expr: max by (site, kind, action) (tessel_action_trouble{trouble="cancels"}) > 0
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: "Many calls of {{ $labels.kind }}/{{ $labels.action }} in a row were refused for good in {{ $labels.site }}"}
      - alert: TesselTargetSlow
        expr: max by (site, kind, action) (tessel_action_trouble{trouble="slow"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: "Commitments of {{ $labels.kind }}/{{ $labels.action }} wait long for their calls in {{ $labels.site }}"}
      - alert: TesselFailingOnBoard
        expr: max by (site, kind, action) (tessel_action_trouble{trouble=~"held_back|calls_fail|checks_fail", host=""}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: "Calls or checks of {{ $labels.kind }}/{{ $labels.action }} fail on tractors of {{ $labels.site }}"}
      - alert: TesselOverdue
        expr: sum by (site) (tessel_commitments_overdue) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-commitment-is-overdue", summary: "Commitments in {{ $labels.site }} are past their deadline"}
      - alert: TesselSubjectLate
        expr: max by (site) (tessel_subjects_late) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-subject-is-late", summary: "Subjects in {{ $labels.site }} are past their due times"}
      - alert: TesselSlowSaves
        expr: histogram_quantile(0.99, sum by (site, le) (rate(tessel_save_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#saves-are-slow", summary: "Saving in {{ $labels.site }} takes over 100 ms"}
      - alert: TesselHandlerFailing
        expr: sum by (site) (rate(tessel_requests_unsaved_total{code=~"handler_failed|subject_stopped"}[5m])) > 0 or max by (site) (tessel_handlers_failing) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "Application code is failing in {{ $labels.site }}"}
      - alert: TesselParked
        expr: max by (site) (tessel_parked) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "Accepted work in {{ $labels.site }} waits for its handler to be mended"}
      - alert: TesselHandlerHung
        expr: max by (site) (tessel_handlers_hung) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "A handler in {{ $labels.site }} does not return"}
      - alert: TesselSubjectSetAside
        expr: max by (site) (tessel_subjects_set_aside) > 0
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "A subject of {{ $labels.site }} kept killing its process, and is set aside"}
      - alert: TesselSubjectNotRunning
        expr: max by (site) (tessel_subjects_not_running) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-subject-cannot-run", summary: "A subject of {{ $labels.site }} has work that no host can run"}
      - alert: TesselSubjectUnreadable
        expr: max by (site) (tessel_subjects_unreadable) > 0
        for: 2m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#a-subject-cannot-run", summary: "A subject of {{ $labels.site }} needs newer code than any host runs"}
      - alert: TesselMessagesStuck
        expr: max by (site) (tessel_message_queues_stuck) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#messages-are-stuck", summary: "Messages from {{ $labels.site }} are not being delivered"}
      - alert: TesselFleetSilent
        expr: max by (site) (tessel_tractors_silent) > 0.25 * max by (site) (tessel_tractors)
        for: 15m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#tractors-are-silent", summary: "A quarter of the tractors of {{ $labels.site }} are silent"}
      - alert: TesselArchiveFailing
        expr: max by (site) (tessel_archive_failing) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The archive of {{ $labels.site }} is out of reach, or refuses calls"}
      - alert: TesselArchiveObjectBad
        expr: max by (site) (tessel_archive_objects_bad) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The archive of {{ $labels.site }} has lost history that no server can replace"}
      - alert: TesselBackupBehind
        expr: min by (site) (tessel_backup_age_seconds) > 30
        for: 5m
        labels: {severity: page}
        annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The continuous backup of {{ $labels.site }} is behind"}

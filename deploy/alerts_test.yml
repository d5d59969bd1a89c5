# promtool test rules deploy/alerts_test.yml
evaluation_interval: 1m
rule_files: [alerts.yml]
tests:
  - name: a server is cut off, and is still scraped
    interval: 1m
    input_series:
      - {series: 'tessel_shards_degraded{site="east", instance="s1"}', values: 6+0x20}
      - {series: 'tessel_shards_degraded{site="east", instance="s2"}', values: 6+0x20}
      - {series: 'tessel_shards_degraded{site="east", instance="s3"}', values: 6+0x20}
      - {series: 'tessel_shards_leaderless{site="east", instance="s1"}', values: 0+0x20}
      - {series: 'tessel_shards_leaderless{site="east", instance="s3"}', values: 6+0x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: TesselShardDown}
      - eval_time: 11m
        alertname: TesselShardDegraded
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-server-is-down-or-behind", summary: Some shards of east have fewer than three copies}
  - name: shards need a room, and a server that is cut off thinks that they need another
    interval: 1m
    input_series:
      - {series: 'tessel_shards_needing_room{site="east", instance="s1", room="quay", harm="lose"}', values: 2+0x20}
      - {series: 'tessel_shards_needing_room{site="east", instance="s1", room="gate", harm="stop"}', values: 0+0x20}
      - {series: 'tessel_shards_needing_room{site="east", instance="s5", room="gate", harm="stop"}', values: 6+0x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: TesselRoomNeeded
        exp_alerts:
          - exp_labels: {site: east, room: quay, harm: lose, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#a-server-room-is-down", summary: Some shards of east would not survive the room quay}
  - name: calls and checks keep failing, and a run of refusals is soon over
    interval: 1m
    input_series:
      - {series: 'tessel_action_trouble{site="east", instance="s1", host="s1", kind="log", action="office", trouble="calls_fail"}', values: 1+0x20}
      - {series: 'tessel_action_trouble{site="east", instance="s1", host="s1", kind="log", action="crane", trouble="checks_fail"}', values: 3+0x20}
      - {series: 'tessel_action_trouble{site="east", instance="s1", host="s1", kind="log", action="gate", trouble="cancels"}', values: 1000+0x1}
      - {series: 'tessel_action_trouble{site="east", instance="s1", host="s1", kind="log", action="scale", trouble="slow"}', values: 1+0x20}
      - {series: 'tessel_action_trouble{site="east", instance="s1", kind="log", action="lamp", trouble="calls_fail"}', values: 2+0x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: TesselCommitmentFailing}
      - eval_time: 6m
        alertname: TesselCommitmentFailing
        exp_alerts:
          - exp_labels: {site: east, kind: log, action: office, trouble: calls_fail, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: Some commitments of log/office keep failing in east}
          - exp_labels: {site: east, kind: log, action: crane, trouble: checks_fail, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: Some commitments of log/crane keep failing in east}
      - eval_time: 1m
        alertname: TesselTargetCancelling
        exp_alerts:
          - exp_labels: {site: east, kind: log, action: gate, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: Many calls of log/gate in a row were refused for good in east}
      - eval_time: 11m
        alertname: TesselTargetSlow
        exp_alerts:
          - exp_labels: {site: east, kind: log, action: scale, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: Commitments of log/scale wait long for their calls in east}
      - eval_time: 16m
        alertname: TesselFailingOnBoard
        exp_alerts:
          - exp_labels: {site: east, kind: log, action: lamp, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#an-outside-system-fails", summary: Calls or checks of log/lamp fail on tractors of east}
  - name: a warning stays, and a problem passes
    interval: 1m
    input_series:
      - {series: 'tessel_site_warnings{site="east", instance="s1"}', values: 1+0x70}
      - {series: 'tessel_site_problems{site="east", instance="s1"}', values: 1+0x10 0+0x60}
    alert_rule_test:
      - {eval_time: 35m, alertname: TesselProblemStays}
      - eval_time: 62m
        alertname: TesselWarningStays
        exp_alerts:
          - exp_labels: {site: east, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#other-lines-in-the-status", summary: The status of east has listed a warning for an hour}
  - name: a credential has ten days left
    interval: 1m
    input_series:
      - {series: 'tessel_credential_expiry_seconds{site="east", instance="s1"}', values: 864000-60x10}
      - {series: 'tessel_credential_expiry_seconds{site="west", instance="w1"}', values: 8640000-60x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: TesselCredentialAboutToExpire}
      - eval_time: 5m
        alertname: TesselCredentialExpiring
        exp_alerts:
          - exp_labels: {site: east, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#a-credential-is-expiring", summary: A credential in east ends within 30 days}
  - name: the only server that runs has an empty disk, and so has one of a sound site
    interval: 1m
    input_series:
      - {series: 'tessel_site_unknown{site="east", instance="s1"}', values: 1+0x10}
      - {series: 'tessel_site_unknown{site="west", instance="w1"}', values: 1+0x10}
      - {series: 'tessel_site_unknown{site="west", instance="w2"}', values: 0+0x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: TesselSiteUnknown
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#nothing-answers", summary: No running server of east has the site's map}
  - name: every server of one site is down, and one of another
    interval: 1m
    input_series:
      - {series: 'up{site="east", instance="s1"}', values: 0+0x10}
      - {series: 'up{site="east", instance="s2"}', values: 0+0x10}
      - {series: 'up{site="west", instance="w1"}', values: 0+0x10}
      - {series: 'up{site="west", instance="w2"}', values: 1+0x10}
      - {series: 'tessel_shards_led{site="west", instance="w2"}', values: 12+0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: TesselNotScraped}
      - eval_time: 2m
        alertname: TesselSiteDown
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#nothing-answers", summary: No server of east answers Prometheus}
  - name: only a site's worker answers, and another site's targets are gone
    interval: 1m
    input_series:
      - {series: 'up{site="east", instance="s1"}', values: 0+0x20}
      - {series: 'up{site="east", instance="worker"}', values: 1+0x20}
      - {series: 'up{site="west", instance="w1"}', values: 1 1 stale}
      - {series: 'tessel_shards_led{site="west", instance="w1"}', values: 12 12 stale}
      - {series: 'up{site="north", instance="n1"}', values: 1+0x20}
      - {series: 'tessel_shards_led{site="north", instance="n1"}', values: 12+0x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: TesselSiteDown
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#nothing-answers", summary: No server of east answers Prometheus}
      - eval_time: 10m
        alertname: TesselSiteGone
        exp_alerts:
          - exp_labels: {site: west, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#nothing-answers", summary: Prometheus no longer scrapes west}
  - name: nothing is scraped
    alert_rule_test:
      - eval_time: 6m
        alertname: TesselNotScraped
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {runbook: "docs/runbook.md#nothing-answers", summary: Prometheus has no figures from any Tessel server}
  - name: accepted work is stalled, with no request failing
    interval: 1m
    input_series:
      - {series: 'tessel_parked{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_handlers_failing{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_handlers_hung{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_subjects_set_aside{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_subjects_unreadable{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_subjects_not_running{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_message_queues_stuck{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_parked{site="west", instance="w1"}', values: 1 1 0+0x18}
    alert_rule_test:
      - eval_time: 11m
        alertname: TesselHandlerFailing
        exp_alerts:
          - exp_labels: {site: east, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "Application code is failing in east"}
      - eval_time: 11m
        alertname: TesselParked
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "Accepted work in east waits for its handler to be mended"}
      - eval_time: 11m
        alertname: TesselHandlerHung
        exp_alerts:
          - exp_labels: {site: east, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "A handler in east does not return"}
      - eval_time: 11m
        alertname: TesselSubjectSetAside
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-handler-fails", summary: "A subject of east kept killing its process, and is set aside"}
      - eval_time: 11m
        alertname: TesselSubjectNotRunning
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-subject-cannot-run", summary: "A subject of east has work that no host can run"}
      - eval_time: 11m
        alertname: TesselSubjectUnreadable
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-subject-cannot-run", summary: "A subject of east needs newer code than any host runs"}
      - eval_time: 11m
        alertname: TesselMessagesStuck
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#messages-are-stuck", summary: "Messages from east are not being delivered"}
  - name: claims go on waiting in one site, and waited once in another
    interval: 1m
    input_series:
      - {series: 'tessel_claims_put_off_total{site="east", instance="s1"}', values: 0+15x10}
      - {series: 'tessel_claims_put_off_total{site="west", instance="s1"}', values: 0 3+0x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: TesselClaimsWait
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#used-keys-cannot-be-read", summary: "Commitments of east wait for sealed keys that cannot be read"}
  - name: one repair of history is stuck, and another goes on
    interval: 1m
    input_series:
      - {series: 'tessel_history_missing_bytes{site="east", instance="s1"}', values: 5000+0x30}
      - {series: 'tessel_history_missing_bytes{site="west", instance="s1"}', values: 5000-100x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: TesselHistoryMissing
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#a-server-is-down-or-behind", summary: "Some history of east has fewer than three copies, and is not being repaired"}
  - name: an archive fails, has lost an object, and holds up the backup
    interval: 1m
    input_series:
      - {series: 'tessel_archive_failing{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_archive_objects_bad{site="east", instance="s1"}', values: 1+0x20}
      - {series: 'tessel_backup_age_seconds{site="east", instance="s1"}', values: 90+0x20}
    alert_rule_test:
      - eval_time: 11m
        alertname: TesselArchiveFailing
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The archive of east is out of reach, or refuses calls"}
      - eval_time: 11m
        alertname: TesselArchiveObjectBad
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The archive of east has lost history that no server can replace"}
      - eval_time: 11m
        alertname: TesselBackupBehind
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {runbook: "docs/runbook.md#the-archive-or-backup-fails", summary: "The continuous backup of east is behind"}
  - name: subjects are late, and one server has yet to hear of it
    interval: 1m
    input_series:
      - {series: 'tessel_subjects_late{site="east", instance="s1"}', values: 3+0x20}
      - {series: 'tessel_subjects_late{site="east", instance="s2"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: TesselSubjectLate}
      - eval_time: 6m
        alertname: TesselSubjectLate
        exp_alerts:
          - exp_labels: {site: east, severity: ticket}
            exp_annotations: {runbook: "docs/runbook.md#a-subject-is-late", summary: Subjects in east are past their due times}

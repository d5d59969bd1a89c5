# The HTTP/JSON form of the public API.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: tessel.v1.Subjects.Send, post: "/v1/subjects/{subject=**}", body: "*"}
    - {selector: tessel.v1.Subjects.Describe, get: "/v1/subjects/{subject=**}"}
    - {selector: tessel.v1.Subjects.GetState, get: "/v1/state/{subject=**}"}
    - {selector: tessel.v1.Subjects.GetOutcome, get: "/v1/outcomes/{subject=**}"}
    - {selector: tessel.v1.Subjects.ReadJournal, get: "/v1/journal/{subject=**}"}
    - {selector: tessel.v1.Subjects.FollowJournal, get: "/v1/follow/{subject=**}"}
    - {selector: tessel.v1.Subjects.FollowFeed, get: /v1/feed}
    - {selector: tessel.v1.Subjects.ListRejected, get: "/v1/rejected/{subject=**}"}
    - {selector: tessel.v1.Subjects.ListSubjects, get: /v1/subjects}
    - {selector: tessel.v1.Subjects.ListCommitments, get: /v1/commitments}
    - {selector: tessel.v1.Subjects.GetCommitment, get: "/v1/commitments/{id}/of/{subject=**}"}
    - {selector: tessel.v1.Subjects.CancelCommitment, post: /v1/commitments/cancel, body: "*"}
    - {selector: tessel.v1.Subjects.ResolveCommitment, post: /v1/commitments/resolve, body: "*"}
    - {selector: tessel.v1.Subjects.ReportCommitment, post: /v1/commitments/report, body: "*"}
    - {selector: tessel.v1.Subjects.ListParked, get: /v1/parked}
    - {selector: tessel.v1.Subjects.EndEcho, post: /v1/end-echo, body: "*"}
    - {selector: tessel.v1.Subjects.RetryParked, post: /v1/parked/retry, body: "*"}
    - {selector: tessel.v1.Subjects.DiscardParked, post: /v1/parked/discard, body: "*"}
    - {selector: tessel.v1.Subjects.DiscardMessages, post: /v1/messages/discard, body: "*"}
    - {selector: tessel.v1.Admin.GetSite, get: /v1/site}
    - {selector: tessel.v1.Admin.DrainServer, post: /v1/servers/drain, body: "*"}
    - {selector: tessel.v1.Admin.UndrainServer, post: /v1/servers/undrain, body: "*"}
    - {selector: tessel.v1.Admin.RemoveServer, post: /v1/servers/remove, body: "*"}
    - {selector: tessel.v1.Admin.AbandonServers, post: /v1/servers/abandon, body: "*"}
    - {selector: tessel.v1.Admin.MoveSubject, post: /v1/moves, body: "*"}
    - {selector: tessel.v1.Admin.TakeOverSubject, post: /v1/takeovers, body: "*"}
    - {selector: tessel.v1.Admin.RetireSubject, post: /v1/retirements, body: "*"}
    - {selector: tessel.v1.Admin.GetLoss, get: /v1/loss}
    - {selector: tessel.v1.Admin.CloseLoss, post: /v1/loss/close, body: "*"}
    - {selector: tessel.v1.Admin.AllowUndated, post: /v1/loss/allow-undated, body: "*"}
    - {selector: tessel.v1.Admin.ImportKeys, post: /v1/keys/import, body: "*"}
    - {selector: tessel.v1.Admin.BeginDecision, post: /v1/decisions, body: "*"}
    - {selector: tessel.v1.Admin.FinishUpgrade, post: /v1/upgrade/finish, body: "*"}
    - {selector: tessel.v1.Admin.GetExpiry, get: /v1/expiry}
    - {selector: tessel.v1.Admin.ConfirmExpiry, post: /v1/expiry/confirm, body: "*"}
    - {selector: tessel.v1.Admin.SetRoomRule, post: /v1/rooms/rule, body: "*"}

// Package record is the evidence of a run: what callers, readers and the
// stand-in outside system sent and got, the faults, and a final audit. The
// package checker judges a run from this alone.
//
// A Record is a Manifest and any number of parts, in a folder (Dir) or in
// memory (Memory). Each process creates one or more parts with names of its
// own. Parts from several machines are copied into one folder. Items may be in
// any part and in any order, except where a rule below says otherwise.
//
// # The simulated subject
//
// A step is named by a StepID. Its request id is the runner's choice, but a
// retry or a repeat must carry the same one. The step's entry must hold:
//
//   - one event for each payload, in order, whose Data is exactly the payload.
//     AppendPayload makes payloads; each starts with the StepID. The step
//     has no other events. An event's type and version are free.
//   - if the step commits, one opened commitment whose Promise.Data is
//     Order.Marshal, and which is sent to the outside system as its body. Its key
//     is StepID.String, or is left to the runtime.
//   - the reply Tally.Reply: the subject's Tally after the step's events. A
//     subject that was restored wrongly shows it here.
//   - the messages and the timer of its scenario.Mail, whose data start with its StepID.
//
// The entry that handles a message has one event, which is the message's data.
// That of a timer has one too, which is a Firing.
//
// The subject's state is its Tally and its latest payloads. A step with no
// events and no commitment is tied to its entry only by its receipt.
//
// # What to write
//
// Set-up: one History for each subject that is given any, once all its steps
// are saved, in place of their Sent and Answer. Then a Placement for each server.
//
// Callers: one Sent for each step, before its first attempt, however many
// attempts and repeats follow. A step that the generator is too late to send is
// still written. Then an Answer for every attempt that ends, a repeat's too; of
// a run of equal Retry, Unknown or Failed answers the first is enough. A caller
// that is told Queued polls GetOutcome, and writes the Saved or Refused that it
// learns. An attempt that hears nothing on a working connection writes nothing,
// or dropped requests would go unnoticed. A caller that stops trying writes
// GaveUp. If the manifest has a scenario, every step of its streams that are not
// on board must have its Sent, or the record is incomplete.
//
// On-board callers: the same, but nothing for a step that is skipped because
// the tractor is dead, paused, or offline without its subject. After
// Provisional, write Saved or Rejected when the tractor learns it. In place of
// Saved, one Synced may stand for many steps; a tractor that restarts with
// unsaved steps must use it, since their callers are gone. A tractor that has a
// process of its own writes a Footprint whenever its peak memory has grown.
//
// Readers: a Read with no entries on starting, a Read for every page that holds
// entries, and one with Last set on stopping. At each reconnection, also make a
// plain read (Describe, or ReadJournal with no cursor) and write a Glance. All
// of one reader's Reads go to one part, in order.
//
// The outside system: an Action for each request, on arrival and before it
// answers, from set-up until the audit has ended, a Report for each that it makes, and a Stop for each that it gets.
//
// Faults: a Fault when a hit strikes, a Lifted when it is undone, an Ousted
// when a takeover is accepted, and a Drained when a server that was asked to
// drain is first seen to run no subjects.
//
// The audit starts after settling, when every caller and reader has stopped,
// and goes through the public API in this order:
//
//  1. GetOutcome for each request still Queued: an Answer if it is Saved or
//     Refused. Each tractor's rejected steps: an Answer with Rejected and Listed.
//  2. Every subject's journal from position 1, with raw set: Journal pages, in
//     order and all in one part of the role Journals. The last has Complete set.
//     A subject that does not exist gets one empty, complete page. Read on, for a
//     while, as long as the journals leave a message undelivered or a timer set.
//  3. Every commitment of every site, in all states: a Commitment each. Where a
//     journal leaves some unsettled, list the subject's and then read on in its
//     journal, until that has not grown. Write only the last such list.
//  4. Audited, only if all of that succeeded. Without it a record cannot pass.
//
// Usage and MachineUse may be written at any time.
//
// # Torn ends
//
// A part is a header and then checksummed blocks, and Close ends it with an
// empty block. A part without that is torn, and its whole blocks count. Only a
// Mortal part may be torn. Its writer hands each item to the kernel before
// Write returns, so a kill can lose the answer to a step but never its Sent,
// and the steps sent from a torn part need not have been answered. Any other
// torn part makes the record incomplete. A wrong checksum is an error.
package record

/*
 * Raft under the supervisor's start rules (src/fedbandit/replication/supervisor/start_rules.py), with one disk that is
 * rolled back to any earlier state, or emptied, at any time.
 *
 * Checked: no committed entry is lost, and no two leaders write different entries in one term.
 *
 * Abstractions:
 * - A leader writes one entry per term, so a log is a set of terms, and a larger mask is a more up-to-date log.
 * - A running member may take no step for any time. That covers pauses, partitions and crashes with an intact disk.
 * - A cold start has at most one unreachable member, and is one step. The supervisors' start tokens make it so.
 * - A replacement is one step that copies the leader's log. Changes to the set of voters are not modelled.
 *
 * Each WEAK_* macro removes one rule, and must lead to a violation.
 */

#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define NONE REPLICA_COUNT
#if REPLICA_COUNT == 3
#define LAST_INDEX 2
#else
#define LAST_INDEX 4
#endif
#define FAULTY 0 /* The member whose disk is lost. The others are interchangeable. */
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define EACH(index) for (index : 0 .. REPLICA_COUNT - 1)
#define IF(condition, statements) if :: condition -> statements :: else -> skip fi

#define STOPPED 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3

#define NO_VOTE 0
#define VOTE_FOR_FAULTY 1
#define VOTE_FOR_OTHER 2
#define FORGOTTEN_VOTE 3 /* For FAULTY, before its disk was lost. */
#define VOTE_FOR(index) ((index) == FAULTY -> VOTE_FOR_FAULTY : VOTE_FOR_OTHER)

typedef Member {
    /* On disk. */
    unsigned term : 3;
    unsigned vote : 2;
    unsigned log : 6;
    bit is_past_term; /* Stands for a term between `term` and the next, in which nobody campaigns. */
    /* In memory. */
    unsigned role : 2 = FOLLOWER;
    unsigned reply_count : 3; /* Votes or acknowledgements from members other than FAULTY. */
    bit has_faulty_reply;
    bit began_after_cold_start; /* Only a term that began after a member stopped can admit it. */
    bit began_after_disk_loss
}

Member members[REPLICA_COUNT];
Member backup;
bool has_backup, is_disk_lost, is_disk_empty;
byte committed_log;
byte commit_terms; /* The terms whose leader committed its entry. Every leader of a later term must have that entry. */

/* Scratch variables, zero between steps. */
Member spare;
byte actor, target, started, i, j;
bool is_allowed;

#define REPLY_COUNT(index) (members[index].reply_count + members[index].has_faulty_reply)
#define SORT_KEY(m) (m.term | m.vote << 3 | m.log << 5 | m.role << 11 | m.reply_count << 13 | \
    m.has_faulty_reply << 16 | m.began_after_cold_start << 17 | m.began_after_disk_loss << 18 | m.is_past_term << 19)
#define IS_RECEIVING (members[target].role != STOPPED && \
    members[target].term + members[target].is_past_term <= members[actor].term)
#define HAS_LOG(index) ((index) != target && !((index) == FAULTY && is_disk_empty))

inline copy_disk(to, from) {
    to.term = from.term; to.vote = from.vote; to.log = from.log; to.is_past_term = from.is_past_term
}

inline copy_member(to_member, from_member) {
    copy_disk(to_member, from_member);
    to_member.role = from_member.role;
    to_member.reply_count = from_member.reply_count;
    to_member.has_faulty_reply = from_member.has_faulty_reply;
    to_member.began_after_cold_start = from_member.began_after_cold_start;
    to_member.began_after_disk_loss = from_member.began_after_disk_loss
}

inline clear_disk(member) {
    member.term = 0; member.vote = NO_VOTE; member.log = 0; member.is_past_term = 0
}

inline reset_memory(member, new_role) {
    member.role = new_role; member.reply_count = 0; member.has_faulty_reply = 0;
    member.began_after_cold_start = 0; member.began_after_disk_loss = 0
}

inline adopt_term(index, new_term) {
    IF(members[index].term < (new_term),
        members[index].term = new_term; members[index].vote = NO_VOTE; members[index].is_past_term = 0;
        reset_memory(members[index], FOLLOWER))
}

inline count_reply(sender) {
    if
    :: sender == FAULTY -> members[actor].has_faulty_reply = 1
    :: else -> members[actor].reply_count++
    fi
}

/* Symmetry reduction: keep the interchangeable members sorted. */
inline sort_members() {
    EACH(i) {
        printf("[term %d vote %d log %d role %d] ", members[i].term, members[i].vote, members[i].log, members[i].role)
    }
    printf("\n");
    for (i : 1 .. REPLICA_COUNT - 2) {
        for (j : 1 .. REPLICA_COUNT - 2) {
            IF(SORT_KEY(members[j]) < SORT_KEY(members[j + 1]),
                copy_member(spare, members[j]); copy_member(members[j], members[j + 1]);
                copy_member(members[j + 1], spare))
        }
    }
    clear_disk(spare); reset_memory(spare, FOLLOWER)
}

inline finish_step() {
    IF(is_allowed, sort_members());
    actor = 0; target = 0; started = 0; i = 0; j = 0; is_allowed = false
}

inline campaign() {
    adopt_term(actor, members[actor].term + 1);
    members[actor].vote = VOTE_FOR(actor);
    reset_memory(members[actor], CANDIDATE);
    members[actor].began_after_cold_start = 1;
    members[actor].began_after_disk_loss = 1;
    count_reply(actor)
}

inline request_vote() {
    adopt_term(target, members[actor].term);
    /* A repeated vote counts only in a campaign that FAULTY repeats after it has lost its disk. */
    IF(members[target].log <= members[actor].log &&
            (members[target].vote == NO_VOTE || (members[target].vote == FORGOTTEN_VOTE && actor == FAULTY)),
        members[target].vote = VOTE_FOR(actor); count_reply(target))
}

inline become_leader() {
    EACH(i) { assert(!HAS(members[i].log, members[actor].term)) }
    assert((commit_terms & (BIT(members[actor].term) - 1) & ~members[actor].log) == 0);
    members[actor].role = LEADER;
    members[actor].log = members[actor].log | BIT(members[actor].term);
    members[actor].reply_count = 0;
    members[actor].has_faulty_reply = 0;
    count_reply(actor)
}

inline replicate() {
    adopt_term(target, members[actor].term);
    reset_memory(members[target], FOLLOWER);
    members[target].log = members[actor].log;
    count_reply(target);
    IF(REPLY_COUNT(actor) >= MAJORITY,
        assert(HAS(committed_log, members[actor].term) || (committed_log & ~members[actor].log) == 0);
        commit_terms = commit_terms | BIT(members[actor].term);
        committed_log = committed_log | members[actor].log)
}

/* First rule: a quorum is running. */
inline admit_member() {
#ifdef WEAK_NO_BARRIER
    is_allowed = true;
#else
    is_allowed = REPLY_COUNT(actor) >= MAJORITY && members[actor].began_after_cold_start &&
        (target != FAULTY || members[actor].began_after_disk_loss);
#endif
#ifndef WEAK_ADMISSION_KEEPS_TERM
    IF(is_allowed, adopt_term(target, members[actor].term));
#endif
    IF(is_allowed,
        members[target].role = FOLLOWER;
        IF(target == FAULTY && is_disk_empty, copy_disk(members[FAULTY], members[actor]); is_disk_empty = false))
}

#define CHOICE(mask) :: !HAS(mask, target) -> started = mask

/* Every bare majority, as a mask. */
inline choose_started() {
    if
#ifdef WEAK_START_ALL
    CHOICE(BIT(REPLICA_COUNT) - 1)
#endif
#if REPLICA_COUNT == 3
    CHOICE(3) CHOICE(5) CHOICE(6)
#else
    CHOICE(7) CHOICE(11) CHOICE(13) CHOICE(14) CHOICE(19) CHOICE(21) CHOICE(22) CHOICE(25) CHOICE(26) CHOICE(28)
#endif
    fi
}

#ifdef WEAK_HIDE_FAILING_LOG
#define IS_HIDDEN(index) (target == NONE && (index) == 1) /* Its etcd fails to start, so it reports no log. */
#else
#define IS_HIDDEN(index) false
#endif

/* Second rule: no quorum. `target` is the unreachable member, or NONE, and `started` is the set to start. */
inline check_cold_start() {
    j = 0;
    EACH(i) { j = j + HAS_LOG(i) }
#ifdef WEAK_MAJORITY_OF_REPORTS
    is_allowed = j >= MAJORITY;
#else
    is_allowed = target == NONE || j > MAJORITY;
#endif
    EACH(i) {
        if
        :: HAS(started, i) -> is_allowed = is_allowed && HAS_LOG(i)
        :: !HAS(started, i) && HAS_LOG(i) && !IS_HIDDEN(i) ->
            /* `actor` counts the started members whose log is at least as good as this one's. */
            actor = 0;
            EACH(j) { actor = actor + (HAS(started, j) && members[j].log >= members[i].log) }
#ifdef WEAK_ONLY_BEST_LOG
            is_allowed = is_allowed && actor >= 1
#else
            is_allowed = is_allowed && actor >= MAJORITY - 1
#endif
        :: else -> skip
        fi
    }
}

/* With a member unreachable, the others move beyond every term that it can be in. */
inline skip_terms() {
    j = 0;
#ifdef WEAK_SKIP_ONLY_REPORTED_TERMS
    EACH(i) { IF(HAS_LOG(i) && members[i].term > j, j = members[i].term) }
#else
    EACH(i) { IF(members[i].term > j, j = members[i].term) }
#endif
    EACH(i) { IF(HAS_LOG(i), members[i].term = j; members[i].vote = NO_VOTE; members[i].is_past_term = 1) }
}

inline start_cold() {
#ifndef WEAK_NO_TERM_SKIP
    IF(target != NONE, skip_terms());
#endif
    EACH(i) {
        if
        :: i == target -> members[i].began_after_cold_start = 0
        :: else -> reset_memory(members[i], (HAS(started, i) -> FOLLOWER : STOPPED))
        fi
    }
}

/* A member that fails to start is left out only after `actor` has received the best log. `target` is unreachable. */
inline copy_best_log() {
    j = 0;
    started = actor; /* The source. */
    EACH(i) { j = j + HAS_LOG(i); IF(HAS_LOG(i) && members[i].log > members[started].log, started = i) }
    is_allowed = (target == NONE || j > MAJORITY) && HAS_LOG(actor) && started != actor;
    IF(is_allowed,
        adopt_term(actor, members[started].term); members[actor].log = members[started].log; started = 0; start_cold())
}

inline lose_disk() {
    copy_disk(members[FAULTY], backup);
    is_disk_empty = !has_backup;
    is_disk_lost = true;
    has_backup = false;
    clear_disk(backup);
    EACH(i) {
        members[i].began_after_disk_loss = 0;
        IF(members[i].vote == VOTE_FOR_FAULTY, members[i].vote = FORGOTTEN_VOTE)
    }
#ifdef WEAK_UNGATED
    reset_memory(members[FAULTY], (is_disk_empty -> STOPPED : FOLLOWER))
#else
    reset_memory(members[FAULTY], STOPPED)
#endif
}

inline exchange_message() {
    is_allowed = true;
    if
    :: actor == target && members[actor].role != STOPPED && members[actor].term < MAX_TERM -> campaign()
    :: actor != target && members[actor].role == CANDIDATE && IS_RECEIVING ->
        request_vote();
        IF(REPLY_COUNT(actor) >= MAJORITY, become_leader())
    :: members[actor].role == LEADER && IS_RECEIVING && members[target].log != members[actor].log -> replicate()
    :: members[actor].role == LEADER && members[target].role == STOPPED -> admit_member()
    :: else -> is_allowed = false
    fi
}

active proctype cluster() {
    do
    :: atomic {
        select(actor : 0 .. LAST_INDEX);
        select(target : 0 .. LAST_INDEX);
        d_step { exchange_message(); finish_step() }
    }
    :: atomic {
        select(actor : 0 .. LAST_INDEX);
        select(target : 0 .. REPLICA_COUNT);
        d_step { copy_best_log(); finish_step() }
    }
    :: d_step { !has_backup && !is_disk_lost -> copy_disk(backup, members[FAULTY]); has_backup = true }
    :: d_step { !is_disk_lost -> lose_disk(); is_allowed = true; finish_step() }
    :: atomic {
        select(target : 0 .. REPLICA_COUNT);
        choose_started();
        d_step { check_cold_start(); IF(is_allowed, start_cold()); finish_step() }
    }
    od
}

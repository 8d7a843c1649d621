# Prometheus's alerting rules for Lanternhall's servers. Name this file under `rule_files`, and
# scrape each server's --metrics address as the job `lanternhall`.
groups:
  - name: lanternhall
    rules:
      - alert: LanternhallServerDown
        expr: up{job="lanternhall"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The server does not answer. See `systemctl status lanternhall-rendezvous`.
      - alert: LanternhallNotServing
        expr: lanternhall_rendezvous_keeper_serving == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The server confirms nothing. Its log says why.
      - alert: LanternhallPartnerMissing
        expr: lanternhall_rendezvous_keeper_partners_missing > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The server cannot hear another of the three. One more failure would stop chat and joins.
      - alert: LanternhallDiskFailing
        expr: increase(lanternhall_rendezvous_keeper_failed_commits_total[5m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The server's disk is full or failing.
      - alert: LanternhallShortOfRoom
        expr: lanternhall_rendezvous_keeper_short_of_room == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The server refuses new calls. Free some disk space, or remove idle calls.
      - alert: LanternhallWritesLost
        # A loss is usually found before the first scrape after a start, where increase() may miss it.
        expr: increase(lanternhall_rendezvous_keeper_forgotten_total[1h]) > 0
          or (lanternhall_rendezvous_keeper_forgotten_total > 0
            unless lanternhall_rendezvous_keeper_forgotten_total offset 1h)
          or (lanternhall_rendezvous_keeper_forgotten_total > 0
            and resets(lanternhall_rendezvous_keeper_commits_total[1h]) > 0)
        labels: {severity: page}
        annotations:
          summary: The server has found that its disk lost confirmed events, so calls must be reopened.
      - alert: LanternhallOverloaded
        expr: rate(lanternhall_rendezvous_keeper_shed_total[5m]) + rate(lanternhall_rendezvous_shed_total[5m])
          + rate(lanternhall_rendezvous_http_refused_total[5m]) + rate(lanternhall_rendezvous_http_shed_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The server keeps putting requests off. It needs more cores, or you need more servers.
      - alert: LanternhallCertificateMissing
        expr: lanternhall_rendezvous_certificate_expiry_timestamp_seconds == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The server has no usable certificate, so it refuses every browser. Its log says why.
      - alert: LanternhallCertificateExpiring
        expr: (lanternhall_rendezvous_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The certificate expires within 14 days, so certbot has failed to renew it.
      - alert: LanternhallWebhookFailing
        expr: lanternhall_rendezvous_keeper_webhook_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The webhook's receiver takes no events. They wait, and the server's log says why.
      - alert: LanternhallUpgradeUnfinished
        expr: lanternhall_rendezvous_keeper_awaits_finalising == 1
        for: 7d
        labels: {severity: ticket}
        annotations:
          summary: An upgrade began a week ago. Finalise it, or go back.
      - alert: LanternhallJoinsFailing
        expr: sum(increase(lanternhall_rendezvous_page_joins_failed_total[30m]))
          > 5 + 0.05 * sum(increase(lanternhall_rendezvous_page_joins_total[30m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over 5% of pages cannot connect to their meeting. Check the TURN servers.
      - alert: LanternhallLongGaps
        expr: sum(increase(lanternhall_rendezvous_page_gaps_over_5s_total[30m]))
          > 5 + 0.1 * sum(avg_over_time(lanternhall_rendezvous_pages[30m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Many pages have lost their meeting for over 5 s. Check the TURN servers and the network.

<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>basin-{{ reach }}-{{ heading.name }}</identifier>
  <sender>{{ heading.sender }}</sender>
  <sent>{{ words::cap_time(heading.sent_ms) }}</sent>
  <status>{{ heading.status|fmt("{:?}") }}</status>
  <msgType>Cancel</msgType>
  <scope>Public</scope>
  <note>{{ NOTE }}</note>
  <references>
    {%- for (epoch, time_ms) in warnings %}{% if !loop.first %} {% endif -%}
    {{ heading.sender }},basin-{{ reach }}-{{ epoch }},{{ words::cap_time(time_ms) }}
    {%- endfor -%}
  </references>
</alert>
